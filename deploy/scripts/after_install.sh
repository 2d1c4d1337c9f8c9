# Both packages run this after an installation or an upgrade. It neither starts nor restarts a node, because an upgrade
# takes the nodes one at a time.
getent group rowan >/dev/null || groupadd --system rowan
getent passwd rowan >/dev/null ||
  useradd --system --gid rowan --no-create-home --home-dir /var/lib/rowan --shell /usr/sbin/nologin rowan
mkdir -p /var/lib/rowan
[ -d /var/lib/rowan/nodes ] || install -d -o rowan -g rowan -m 0700 /var/lib/rowan/nodes
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
  systemctl start rowan-clock.service || true
  # Without --prefix, this would also reset every other setting that was changed since the boot.
  /lib/systemd/systemd-sysctl --prefix=fs.fuse.max_pages_limit || true
fi
