# A publish takes over 3 s if the catalog changes its leader

**Found by** a model's independent run of the fault tests under load.

**Showed as** A publish of 3.2 to 3.5 s when the disk of the catalog's leader filled up, in 1 of about 35 rounds, also with 0.3.
The limit of that test is 3 s.

**Cause.** The old leader's hold lasted for 2 s. Waiting for it used up the new attempt's first drain, so that a pause of 1 s
followed.

**Fix.** A new leader's first drain lasts until 2 s after such a hold has expired. That drain can therefore last up to 4 s.

**Test.** `CutTest.PublishContinuesAsSoonAsTheHoldOfThePreviousLeaderExpires`.
