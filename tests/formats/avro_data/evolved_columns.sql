detail ROW<added STRING, code BIGINT>, qty DOUBLE, id FLOAT, ratio DOUBLE, word BYTES, added INT, tiny BIGINT, sizes ARRAY<DOUBLE>, seen BIGINT, price DECIMAL(5, 4)
