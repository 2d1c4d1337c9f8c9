#include "catalog/state/catalog_state_machine.h"

#include <algorithm>

#include "cluster/topology_change.h"
#include "raft/entry_encoding.h"

namespace rowan {
namespace {

constexpr std::string_view kStateKey = "state";
constexpr char kFormatVersion = 1;
constexpr size_t kMaxOutcomes = 4096;
constexpr size_t kMaxSubjects = 1024;
constexpr size_t kMaxRecentChanges = 64;

// What `command` could undo another command about (request_id.h). Empty if it only adds something. The result is part
// of an entry's meaning, so it must not change for a released command.
template <typename Command>
std::string GetSubject(const Command& command) {
  if constexpr (std::is_same_v<Command, SetMaintenanceCommand>) {
    // One subject for all nodes, because the leader's check of the quorums depends on every other such command.
    return "maintenance";
  } else if constexpr (requires { command.grant; }) {
    return fmt::format("client {}", command.grant.client_name);
  } else if constexpr (requires { command.client_name; }) {
    return fmt::format("client {}", command.client_name);
  } else if constexpr (requires { command.class_name; }) {
    return fmt::format("storage class {}", command.class_name);
  } else if constexpr (requires { command.channel; }) {
    return fmt::format("channel {}", command.channel);
  } else if constexpr (requires { command.name; }) {
    return fmt::format("the volume or node {}", command.name);
  } else {
    return {};
  }
}

template <typename Command>
void ApplyOnce(ApplyContext& context, const Command& command) {
  if constexpr (requires { command.request_id; }) {
    const Result<const Outcome*> recorded = context.state.requests.FindOutcome(command.request_id);
    if (!recorded.ok() || *recorded != nullptr) {
      context.outcome = recorded.ok() ? **recorded : Outcome{recorded.status()};
      return;
    }
    if (const std::string subject = GetSubject(command);
        !subject.empty() && context.state.topology.HasFeatureVersion(kFeatureVersion5)) {
      context.outcome.status = context.state.requests.AdvanceRevision(subject, command.request_id, kMaxSubjects);
      if (!context.outcome.status.ok()) return;
    }
    context.outcome.status = ApplyCommand(context, command);
    context.RecordOutcome(command.request_id, context.outcome);
  } else {
    context.outcome.status = ApplyCommand(context, command);
  }
}

}  // namespace

void ApplyContext::RecordOutcome(RequestId request_id, Outcome recorded_outcome) {
  state.requests.RecordOutcome(request_id, std::move(recorded_outcome), kMaxOutcomes);
}

Outcome ApplyEntry(CatalogState& state, LogIndex index, const CatalogEntry& entry,
                   std::optional<TopologyChange>& topology_change) {
  ApplyContext context{state, index, entry};
  std::visit([&](const auto& command) { ApplyOnce(context, command); }, entry.command);
  if (context.topology_change && context.outcome.status.ok()) {
    context.topology_change->version = index;
    context.outcome.status = ApplyTopologyChange(*context.topology_change, state.topology);
    if (context.outcome.status.ok()) topology_change = std::move(context.topology_change);
  }
  return context.outcome;
}

CatalogStateMachine::CatalogStateMachine(WriteBehindStore& store, std::function<void()> on_applied)
    : store_(store), on_applied_(std::move(on_applied)) {
  if (Status status = LoadState(); !status.ok()) store_.SetError(std::move(status));
}

Status CatalogStateMachine::LoadState() {
  const std::optional<std::string> record = store_.Get(kStateKey);
  if (!record) return {};
  if (record->empty()) return MakeError(ErrorCode::kCorrupt, "the catalog's state record is empty");
  if (record->front() != kFormatVersion) {
    return MakeError(ErrorCode::kNotSupported, "the catalog's state has format version {:d}; this build reads {:d}",
                     record->front(), kFormatVersion);
  }
  ROWAN_ASSIGN_OR_RETURN(state_, Decode<CatalogState>(std::string_view(*record).substr(1)));
  return {};
}

std::any CatalogStateMachine::Apply(LogIndex index, const Buffer& command) {
  const Result<CatalogEntry> entry = DecodeLogEntry<CatalogEntry>(command);
  if (!entry.ok()) {
    store_.SetError(MakeError(ErrorCode::kNotSupported, "catalog log entry {} has an unknown format", index));
    return Outcome{store_.status()};
  }
  const LogIndex base_version = state_.topology.version;
  std::optional<TopologyChange> change;
  Outcome outcome = ApplyEntry(state_, index, *entry, change);
  if (change) {
    recent_changes_.push_back({base_version, EncodeToBuffer(*change)});
    if (recent_changes_.size() > kMaxRecentChanges) recent_changes_.pop_front();
    encoded_topology_ = {};
  }
  applied_index_ = index;
  is_dirty_ = true;
  on_applied_();
  return outcome;
}

void CatalogStateMachine::FlushCaches() {
  if (std::exchange(is_dirty_, false)) store_.Put(kStateKey, kFormatVersion + EncodeToString(state_));
}

void CatalogStateMachine::FillTopologyUpdate(LogIndex known_version, HeartbeatResponse& response) {
  if (known_version >= state_.topology.version) return;
  auto next = std::ranges::find(recent_changes_, known_version, &EncodedChange::base_version);
  if (known_version && next != recent_changes_.end()) {
    for (; next != recent_changes_.end(); ++next) response.changes.push_back(next->change);
    return;
  }
  response.topology = GetEncodedTopology();
}

const Buffer& CatalogStateMachine::GetEncodedTopology() {
  if (encoded_topology_.empty()) encoded_topology_ = EncodeToBuffer(state_.topology);
  return encoded_topology_;
}

}  // namespace rowan
