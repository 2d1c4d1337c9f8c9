#include "monitor/usage_endpoint.h"

#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "base/quantities.h"

namespace rowan {
namespace {

// These bound the load that one request puts on the shard, and the size of the response.
constexpr size_t kMaxPageCount = 64;
constexpr size_t kMaxListedChildCount = 200;

nlohmann::ordered_json ConvertUsageToJson(const DirectoryUsage& usage) {
  return {{"directory", usage.directory.value()}, {"name", usage.name},
          {"bytes", usage.allocated_bytes},       {"files", usage.file_count},
          {"directories", usage.directory_count}, {"quota_bytes", usage.quota_bytes}};
}

Task<Result<std::string>> FormatUsage(ClusterSampler& sampler, std::string volume_name, InodeId directory) {
  GetDirectoryUsageQuery query{directory};
  ROWAN_CO_ASSIGN_OR_RETURN(DirectoryUsagePage usage, co_await sampler.FetchDirectoryUsage(volume_name, query));
  for (size_t page_count = 1; usage.next_child && page_count < kMaxPageCount; ++page_count) {
    query.first_child = usage.next_child;
    ROWAN_CO_ASSIGN_OR_RETURN(DirectoryUsagePage page, co_await sampler.FetchDirectoryUsage(volume_name, query));
    std::ranges::move(page.children, std::back_inserter(usage.children));
    usage.next_child = page.next_child;
  }
  std::ranges::sort(usage.children, std::greater(),
                    [](const DirectoryUsage& child) { return std::pair(child.allocated_bytes, child.directory); });
  nlohmann::ordered_json json = ConvertUsageToJson(usage.total);
  json["is_counting"] = usage.is_counting;
  json["has_more_children"] = usage.next_child || usage.children.size() > kMaxListedChildCount;
  json["children"] = nlohmann::ordered_json::array();
  usage.children.resize(std::min(usage.children.size(), kMaxListedChildCount));
  for (const DirectoryUsage& child : usage.children) json["children"].push_back(ConvertUsageToJson(child));
  // A name need not be valid UTF-8.
  co_return json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

}  // namespace

QueryParameters ParseQueryParameters(std::string_view query) {
  QueryParameters parameters;
  for (const std::string& parameter : std::vector<std::string>(absl::StrSplit(std::string(query), '&'))) {
    const std::pair<std::string, std::string> pair = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    parameters[pair.first] = pair.second;
  }
  return parameters;
}

Task<HttpResponse> CreateUsageResponse(ClusterSampler& sampler, QueryParameters parameters) {
  parameters.try_emplace("directory", fmt::to_string(kRootInode.value()));
  const Result<uint64_t> directory = ParseCount(parameters["directory"], UINT64_MAX);
  if (!directory.ok()) {
    co_return HttpResponse{.status_code = 400, .body = fmt::format("directory: {}\n", directory.status())};
  }
  Result<std::string> body = co_await FormatUsage(sampler, parameters["volume"], InodeId(*directory));
  if (body.ok()) co_return HttpResponse{.content_type = "application/json", .body = *std::move(body)};
  co_return HttpResponse{.status_code = IsRetryable(body.code()) ? 503u : 404u,
                         .body = body.status().ToString() + "\n"};
}

}  // namespace rowan
