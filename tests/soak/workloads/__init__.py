"""The workloads, by the name of their history files."""

from soak.workloads.appends import AppendWorkload
from soak.workloads.audits import AuditWorkload
from soak.workloads.base import Workload
from soak.workloads.buffers import BufferWorkload
from soak.workloads.counters import CounterWorkload
from soak.workloads.directories import DirectoryWorkload
from soak.workloads.frames import FrameWorkload
from soak.workloads.locks import LockWorkload
from soak.workloads.names import NameWorkload
from soak.workloads.ranges import RangeWorkload
from soak.workloads.registers import RegisterWorkload
from soak.workloads.releases import ReleaseWorkload
from soak.workloads.reverts import RevertWorkload
from soak.workloads.takeovers import TakeoverWorkload

WORKLOADS: dict[str, Workload] = {
    "appends": AppendWorkload(),
    "audits": AuditWorkload(),
    "buffers": BufferWorkload(),
    "counters": CounterWorkload(),
    "directories": DirectoryWorkload(),
    "frames": FrameWorkload(),
    "locks": LockWorkload(),
    "names": NameWorkload(),
    "ranges": RangeWorkload(),
    "registers": RegisterWorkload(),
    "releases": ReleaseWorkload(),
    "reverts": RevertWorkload(),
    "takeovers": TakeoverWorkload(),
}
