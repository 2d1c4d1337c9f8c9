# Both packages run this before their removal, but not before an upgrade. Data, the user and mounts remain.
if [ -d /run/systemd/system ]; then
  systemctl stop 'rowan@*.service'
fi
if command -v systemctl >/dev/null; then
  systemctl --no-reload disable rowan@.service
fi

# The nodes that were started without systemd, for example by `rowan cluster up`.
list_node_processes() {
  for process in /proc/[0-9]*; do
    if [ "$process/exe" -ef /usr/bin/rowan ] || [ "$(readlink "$process/exe")" = '/usr/bin/rowan (deleted)' ]; then
      # A container has its own installation.
      [ "$process/root" -ef / ] && [ "$(tr '\0' '\n' <"$process/cmdline" | sed -n 2p)" = serve ] && basename "$process"
    fi
  done 2>/dev/null
  true
}
for signal in TERM KILL; do
  list_node_processes | while read -r process_id; do kill -s $signal "$process_id" || true; done
  for _ in 1 2 3 4 5 6 7 8 9 10; do
    [ -n "$(list_node_processes)" ] || break 2
    sleep 1
  done
done
