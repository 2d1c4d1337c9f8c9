#include "monitor/dashboard.h"

#include <openssl/crypto.h>

#include <nlohmann/json.hpp>

#include "catalog/state/names.h"
#include "monitor/metric_set.h"
#include "monitor/page_assets.h"
#include "monitor/space_json.h"
#include "monitor/status_json.h"
#include "monitor/usage_endpoint.h"
#include "node/config_fields.h"

namespace rowan {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr size_t kHistoryLength = 600;
constexpr size_t kRowLimit = 8;
constexpr std::string_view kTokenRemedy = "open the address with the token that `rowan dashboard` has printed";

HttpResponse CreateJsonResponse(const Json& json) {
  // A problem may quote a file name, which need not be valid UTF-8.
  return {.content_type = "application/json", .body = json.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

// That of an unfinished file or of an idle transaction. The other kinds of notices are about whole volumes or stores.
bool MayQuotePath(const Problem& problem) {
  return problem.severity == Severity::kNotice &&
         (problem.kind == ProblemKind::kPublishBlocked || problem.kind == ProblemKind::kOther);
}

// Includes the current release, those that are staging, and the older ones that hosts use.
Json ConvertToJson(const ChannelOverview& channel) {
  Json releases = Json::array();
  Json older_releases = Json::array();
  for (const ReleaseOverview& overview : channel.releases) {
    if (overview.release.number < channel.current && overview.host_count > 0) {
      older_releases.push_back({{"number", overview.release.number.value()},
                                {"host_count", overview.host_count},
                                {"host_names", overview.host_names}});
    }
    if (overview.release.number < channel.current || overview.state == ReleaseState::kRetiring) continue;
    releases.push_back({{"number", overview.release.number.value()},
                        {"state", GetStateName(channel, overview)},
                        {"creation_time", ConvertToSeconds(overview.release.creation_time)},
                        {"host_count", overview.host_count},
                        {"sites", ConvertToJson(overview.sites)}});
  }
  return {{"name", channel.name}, {"releases", std::move(releases)}, {"older_releases", std::move(older_releases)}};
}

void AddSpaceMetrics(const ClusterSample& sample, MetricSet& metrics) {
  for (const auto& [name, space] : sample.volume_spaces) {
    if (!space) {
      continue;
    }
    const MetricSet::Labels labels{{"volume", name}};
    metrics.AddValue("volume_used_bytes", labels, static_cast<double>(space->used_bytes));
    metrics.AddValue("volume_quota_bytes", labels, static_cast<double>(space->quota_bytes));
    metrics.AddValue("volume_snapshot_bytes", labels, static_cast<double>(space->snapshot_bytes));
    metrics.AddValue("volume_inodes", labels, static_cast<double>(space->inode_count));
    metrics.AddValue("volume_snapshots", labels, static_cast<double>(space->snapshot_count));
    metrics.AddValue("volume_deleted_snapshots", labels, static_cast<double>(space->deleted_snapshot_count));
    if (space->block_size_bytes > 0) {
      metrics.AddValue("volume_size_bytes", labels, static_cast<double>(space->block_size_bytes));
    }
  }
  uint64_t deleted_bytes = 0;
  for (const DeletedVolume& volume : sample.deleted_volumes) {
    if (volume.space) deleted_bytes += volume.space->used_bytes + volume.space->snapshot_bytes;
  }
  metrics.AddValue("cluster_deleted_volume_bytes", {}, static_cast<double>(deleted_bytes));
}

void AddFindingMetrics(const ClusterStatus& status, MetricSet& metrics) {
  for (const std::string_view kind : kProblemKindNames) {
    const auto count = std::ranges::count(status.findings, kind,
                                          [](const Problem& problem) { return GetProblemKindName(problem.kind); });
    metrics.AddValue("cluster_findings", {{"kind", std::string(kind)}}, static_cast<double>(count));
  }
}

void AddReleaseMetrics(const ClusterSample& sample, MetricSet& metrics) {
  for (const ChannelOverview& channel : sample.channels) {
    WallTime staging_age{};
    size_t late_site_count = 0;
    for (const ReleaseOverview& overview : channel.releases) {
      if (overview.state == ReleaseState::kStaging) {
        staging_age = std::max(staging_age, sample.time - overview.release.creation_time);
      } else if (overview.release.number == channel.current) {
        late_site_count = std::ranges::count(overview.sites, false, &SiteReleaseStatus::is_staged);
      }
    }
    const MetricSet::Labels labels{{"channel", channel.name}};
    metrics.AddValue("channel_current_release", labels, static_cast<double>(channel.current.value()));
    metrics.AddValue("channel_staging_seconds", labels, ConvertToSeconds(staging_age));
    metrics.AddValue("channel_late_sites", labels, static_cast<double>(late_site_count));
    metrics.AddValue("channel_hosts", labels, channel.host_count);
  }
}

void AddVolumeTrafficMetrics(const ClusterSample& sample, MetricSet& metrics) {
  // A deleted volume may have the name of a live one.
  std::map<std::string, LoadRates> totals_by_name;
  for (const auto& [id, totals] : sample.load.volume_totals) {
    if (const auto name = sample.volume_names.find(id); name != sample.volume_names.end()) {
      totals_by_name[name->second].read_bytes += totals.read_bytes;
      totals_by_name[name->second].written_bytes += totals.written_bytes;
    }
  }
  for (const auto& [name, totals] : totals_by_name) {
    metrics.AddValue("volume_read_bytes_total", {{"volume", name}}, totals.read_bytes);
    metrics.AddValue("volume_written_bytes_total", {{"volume", name}}, totals.written_bytes);
  }
}

HttpResponse CreateMetricsResponse(const ClusterSample& sample) {
  MetricSet metrics;
  metrics.AddValue("cluster_catalog_reachable", {}, sample.catalog_error.ok());
  if (!sample.catalog_error.ok()) return metrics.CreateResponse();
  const ClusterStatus& status = sample.status;
  metrics.AddValue("cluster_problems", {}, static_cast<double>(status.problems.size()));
  metrics.AddValue("cluster_capacity_bytes", {}, static_cast<double>(status.capacity_bytes));
  metrics.AddValue("cluster_used_bytes", {}, static_cast<double>(status.used_bytes));
  metrics.AddValue("cluster_available_bytes", {}, static_cast<double>(status.available_bytes));
  metrics.AddValue("cluster_placement_groups", {}, status.placement_group_count);
  metrics.AddValue("cluster_degraded_placement_groups", {}, status.degraded_placement_group_count);
  metrics.AddValue("cluster_changing_placement_groups", {}, status.changing_placement_group_count);
  for (const NodeStatus& node : status.nodes) {
    metrics.AddValue("cluster_node_up",
                     {{"node", node.info.name}, {"role", std::string(GetNodeKindName(node.info.kind))}},
                     node.info.is_live);
  }
  for (const GroupOverview& group : status.groups) {
    metrics.AddValue("cluster_group_has_leader", {{"group", GetGroupName(group.info.id)}},
                     static_cast<bool>(group.status.leader));
  }
  AddFindingMetrics(status, metrics);
  AddReleaseMetrics(sample, metrics);
  AddVolumeTrafficMetrics(sample, metrics);
  for (const auto& [name, mirror] : sample.mirrors) {
    metrics.AddValue("mirror_lag_seconds", {{"volume", name}}, ConvertToSeconds(mirror.GetLag(sample.time)));
  }
  AddSpaceMetrics(sample, metrics);
  return metrics.CreateResponse();
}

HttpResponse CreateHealthResponse(const ClusterSample& sample) {
  if (!sample.catalog_error.ok()) {
    return {.status_code = 503, .body = fmt::format("the catalog is unavailable: {}\n", sample.catalog_error)};
  }
  if (sample.status.is_healthy) return {.body = "ok\n"};
  return {.status_code = 503, .body = fmt::format("{}\n", fmt::join(sample.status.problems, "\n"))};
}

// The format of Prometheus's HTTP service discovery.
HttpResponse CreateTargetsResponse(const ClusterSample& sample) {
  Json targets = Json::array();
  for (const NodeStatus& node : sample.status.nodes) {
    if (node.report.http_address.empty()) continue;
    targets.push_back({{"targets", Json::array({node.report.http_address})},
                       {"labels", {{"node", node.info.name}, {"role", GetNodeKindName(node.info.kind)}}}});
  }
  return CreateJsonResponse(targets);
}

}  // namespace

Dashboard::Dashboard(Runtime& runtime, ClusterSampler& sampler, HttpServer& server)
    : runtime_(runtime),
      sampler_(sampler),
      token_(fmt::format("{:016x}{:016x}", runtime.GetRandom(), runtime.GetRandom())) {
  for (const PageAsset& asset : kPageAssets) {
    server.AddHandler(asset.path, [&asset] { return HttpResponse{.content_type = asset.type, .body = asset.content}; });
  }
  server.AddQueryHandler("/state.json", [this](std::string query) { return CreateStateResponse(std::move(query)); });
  server.AddHandler("/metrics", [this] { return CreateMetricsResponse(sampler_.sample()); });
  server.AddHandler("/health", [this] { return CreateHealthResponse(sampler_.sample()); });
  server.AddHandler("/targets", [this] { return CreateTargetsResponse(sampler_.sample()); });
  server.AddQueryHandler("/usage.json", [this](std::string query) { return AnswerUsageRequest(std::move(query)); });
  tasks_.Spawn(SamplePeriodically());
}

Task<> Dashboard::SamplePeriodically() {
  while (true) {
    co_await runtime_.Sleep(kSampleInterval);
    co_await sampler_.Update();
    const ClusterRates& load = sampler_.sample().load;
    history_.push_back({sampler_.sample().time, load.servers.empty() ? std::nullopt : std::optional(load.total)});
    if (history_.size() > kHistoryLength) history_.pop_front();
  }
}

bool Dashboard::HasToken(std::string_view query) const {
  const std::string token = ParseQueryParameters(query)["token"];
  return token.size() == token_.size() && CRYPTO_memcmp(token.data(), token_.data(), token.size()) == 0;
}

Task<HttpResponse> Dashboard::AnswerUsageRequest(std::string query) {
  if (HasToken(query)) co_return co_await CreateUsageResponse(sampler_, ParseQueryParameters(query));
  co_return HttpResponse{.status_code = 403, .body = fmt::format("to see directories, {}\n", kTokenRemedy)};
}

Task<HttpResponse> Dashboard::CreateStateResponse(std::string query) const {
  const ClusterSample& sample = sampler_.sample();
  ClusterStatus status = sample.status;
  for (Problem& problem : status.findings) {
    if (!MayQuotePath(problem) || HasToken(query)) continue;
    problem.description =
        fmt::format("a notice of the kind {} is hidden; {}", GetProblemKindName(problem.kind), kTokenRemedy);
  }
  Json json{{"time", ConvertToSeconds(sample.time)},
            {"version", ROWAN_VERSION},
            {"catalog_error", sample.catalog_error.ok() ? Json() : Json(sample.catalog_error.ToString())},
            {"electing", sample.is_electing},
            {"status", ConvertToJson(status)},
            {"load", ConvertLoadToJson(sample, kRowLimit)},
            {"volumes_by_bytes", ConvertLoadToJson(sample, kRowLimit, LoadOrder::kBytes)["volumes"]},
            {"channels", Json::array()},
            {"volumes", Json::array()},
            {"history", Json::array()}};
  for (const ChannelOverview& channel : sample.channels) json["channels"].push_back(ConvertToJson(channel));
  for (const auto& [name, space] : sample.volume_spaces) {
    json["volumes"].emplace_back(ConvertSpaceToJson(space))["name"] = name;
  }
  for (const DeletedVolume& volume : sample.deleted_volumes) {
    json["volumes"]
        .emplace_back(ConvertSpaceToJson(volume.space))
        .update(
            {{"name", volume.overview.info.name}, {"deletion_time", ConvertToSeconds(volume.overview.deletion_time)}});
  }
  for (const HistoryPoint& point : history_) {
    json["history"].emplace_back(point.load ? ConvertToJson(*point.load) : Json())["time"] =
        ConvertToSeconds(point.time);
  }
  co_return CreateJsonResponse(json);
}

}  // namespace rowan
