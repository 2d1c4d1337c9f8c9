# operator13-9: a publisher could cancel, hold and drop releases of volumes without a grant

- **Found by:** an independent model-run test.
- **How it showed:** A client with `--publish`, but no grant for one of the channel's volumes, withdrew the administrator's candidate and held a release.
- **Cause:** Both requests bypassed the handler that checks volumes, and a publish checked only the volumes that it kept.
- **Fix:** All release requests of a client pass `PrepareReleaseRequest`. A cancellation needs the volumes of everything that it would end. A client may still remove its own hold.
- **Cost:** None.
- **Tests:** `test_publisher_cannot_hold_cancel_or_drop_a_volume_without_a_grant`.
