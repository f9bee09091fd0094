lockstep_add_test(sql lockstep_sql)
