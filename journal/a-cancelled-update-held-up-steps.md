# A cancelled update went on holding up steps

**Found by.** An independent check of the supervisor's fixes, run by a model.

**How it showed.** An update waited for a half-issued step, and was cancelled. New steps on an idle stream waited another 8 s, until that step ended.

**Cause.** Its thread went on asking for the exclusive block, which keeps new steps back.

**Fix.** That wait ends when the update is given up.

**Cost.** None.

**Test.** `test_a_cancelled_update_stops_holding_up_steps`.
