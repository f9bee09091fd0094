# `reconcile` counted one attribution twice (bug 435)

`reconcile` ran on 307 random session jobs against a separate model of Flink, with a distinct power of two as each record's value. In the 212 whose model
watermark only lagged, no record was lost or repeated, but one verdict was `undetermined` although both engines had the same session.

`AttributeRow` tries each set of Lockstep's sessions, and gives up if two sets yield Flink's row. A dropped record at the row's last time ends the selection.
A session whose records all follow that one contributes nothing, so the sets with and without it selected the same records. A set now counts only if each of its sessions contributes.
The test is `test_a_dropped_record_at_the_last_time_of_a_row_leaves_one_attribution`.

In the other 95 jobs the model's watermark ran ahead. None with a repeated record was `reconciled`. Twenty were although a record was in no row. The one examined had a record
that only the model dropped, in a session that does not span the boundary, which is a stated limit.
