# Holders kept putting off an expiry

**Found by.** An independent check of restores and maintenance, run by a model.

**How it showed.** Messages between two holders took 0.8 s. A value with `ttl_s=30` was whole 55 s after its last renewal.

**Cause.** Claims travel as seconds left, so each message adds its delay. The receiver took that for a later renewal, and sent it back.

**Fix.** Each renewal has a random token, which travels with the claim. A holder ignores one that it has counted already. With a holder of 0.7.0, which sends none, it is as before.

**Not kept, and wrong guesses.** Ordering renewals by a counter or by their senders' clocks was thought through and dropped. After a cut, or with a wrong clock, either ignores a real renewal.

**Cost.** New fields in `Renew` and `Share`, and up to 9 tokens for each claim.

**Test.** `test_slow_messages_between_holders_do_not_keep_putting_off_an_expiry` in tests/saved/test_checks.py.
