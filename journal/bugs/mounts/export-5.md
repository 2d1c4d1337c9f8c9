# export-5: `rowan-failover` accepted a `--write-back` mount, and Samba lost an answered write

- **Found by:** an independent model-run test.
- **How it showed:** The file was empty after the exporter had died.
- **Cause:** The script recognized the option by the type `fuseblk.rowan`, once. A takeover can add the option, and before Linux 6.18 no mount has that type.
- **Fix:** The script's probe reads an xattr that makes the mount write that volume through, also after a takeover. A refusal would have left the 2 s between two probes open.
- **Cost:** The script needs `getfattr`, and a mount of 0.6.
- **Test:** `test_exported_mount_buffers_no_write`.
