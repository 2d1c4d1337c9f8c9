# stress-5: a site with many released volumes stalls

**Found by** an independent model-run test at large sizes.

**Showed as** an idle site with 150 releases of 1,024 volumes that used a whole core, and counted as down.

**Cause.** Each report scanned the maps twice for each volume of each release.

**Fix.** `MapStore` remembers whether a volume has absent objects.

**Test.** `AbsentObjectsTest.ReportsDoNotScanTheStoreAgain`.
