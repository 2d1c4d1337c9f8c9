#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/clone_sources.h"
#include "admin/s3_calls.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "payload/storage_classes.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/shard_admin.h"
#include "runtime/local_files.h"
#include "s3/object_format.h"
#include "s3/s3_settings.h"

namespace rowan {
namespace {

constexpr char kDefaultRegion[] = "us-east-1";
constexpr size_t kMaxCredentialsBytes = 64 * kKiB;
constexpr size_t kMaxCaBytes = 512 * kKiB;
constexpr Duration kProbeTimeout = 90s;
constexpr Duration kSweepTimeout = 10min;

struct AccessArguments {
  std::string name;
  std::string url;
  std::string credentials_path;
  std::string region;
  std::string ca_path;
  bool allows_http = false;

  void Declare(Command& command) {
    command.AddParameter("CLASS", name, "The class");
    command.AddParameter("--s3 URL", url, "The bucket, as https://HOST[:PORT]/BUCKET[/PREFIX]");
    command.AddParameter("--credentials FILE", credentials_path, "An AWS credentials file with one profile");
    command.AddParameter("--region REGION", region, "Default: that of an Amazon URL, or us-east-1");
    command.AddParameter("--ca FILE", ca_path,
                         "The PEM certificates to trust, instead of those of the stores' machines");
    command.AddFlag("--allow-http", allows_http, "Accept an http:// URL of another machine, which has no TLS");
  }

  bool IsEmpty() const { return url.empty() && credentials_path.empty() && region.empty() && ca_path.empty(); }

  // Changes only what has been given.
  Status UpdateAccess(S3Access& access) const {
    if (!url.empty()) {
      ROWAN_ASSIGN_OR_RETURN(const S3Url parsed, ParseS3Url(url));
      if (parsed.is_sent_in_clear && !allows_http) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "--s3 {:?} has no TLS, so others on the network could read a session token and forge the "
                         "server's answers; use https://, or pass --allow-http",
                         url);
      }
      access.url = url;
      if (!parsed.region.empty()) access.region = parsed.region;
    }
    if (!region.empty()) {
      ROWAN_RETURN_IF_ERROR(ValidateS3Region(region));
      access.region = region;
    }
    if (!ca_path.empty()) {
      ROWAN_ASSIGN_OR_RETURN(access.ca_certificates, ReadLocalFile(ca_path, kMaxCaBytes));
    }
    if (credentials_path.empty()) return {};
    ROWAN_ASSIGN_OR_RETURN(const std::string text, ReadLocalFile(credentials_path, kMaxCredentialsBytes));
    const Result<S3Credentials> credentials = ParseS3Credentials(text);
    if (!credentials.ok()) return MakeError(credentials.code(), "{}: {}", credentials_path, credentials.status());
    access.credentials = *credentials;
    return {};
  }
};

struct SetArguments {
  AccessArguments access;
  bool takes_over = false;

  void Declare(Command& command) {
    access.Declare(command);
    command.AddFlag("--take-over", takes_over, "Confirm that no other copy of this cluster needs the bucket");
  }
};

struct RemoveArguments {
  std::string name;

  void Declare(Command& command) { command.AddParameter("CLASS", name, "The class"); }
};

Result<S3Classes> FetchS3Classes(AdminClient& admin) {
  if (!admin.topology().HasFeatureVersion(kFeatureVersion5)) return S3Classes();
  return admin.CallCatalog(GetS3ClassesRequest());
}

Result<std::pair<PlacementGroupId, S3Class>> FetchS3Class(AdminClient& admin, const std::string& name) {
  ROWAN_ASSIGN_OR_RETURN(const S3Classes classes, FetchS3Classes(admin));
  for (const auto& [group, storage_class] : classes) {
    if (storage_class.name == name && !storage_class.is_removed) return std::pair(group, storage_class);
  }
  return MakeError(ErrorCode::kNotFound, "no storage class named {:?} is a bucket", name);
}

// Returns the token of the owner marker.
Result<uint64_t> ProbeBucket(AdminClient& admin, const ProbeS3ClassRequest& request) {
  const Result<uint64_t> token = admin.runtime().Run(CallS3Proxy(admin, request, kProbeTimeout));
  if (token.ok()) return token;
  return MakeError(token.code(), "the stores cannot use {}: {}", request.storage_class.access.url, token.status());
}

// Some of the oldest objects that volumes have in the bucket of `group`. A replication rule omits those first.
Result<std::vector<ObjectId>> SampleBucketObjects(AdminClient& admin, PlacementGroupId group) {
  constexpr size_t kMaxSampleCount = 64;
  std::set<ObjectId> objects;
  ROWAN_ASSIGN_OR_RETURN(const auto volumes, ListVolumesWithObjects(admin));
  for (const VolumeInfo& volume : volumes) {
    if (objects.size() == kMaxSampleCount) break;
    // It has never archived an object, so its shard may be down. The sources of a clone are listed themselves.
    if (!volume.cold_policy) continue;
    const auto page = admin.CallVolume(ListVolumeObjectsRequest{volume.group, volume.id});
    if (!page.ok()) {
      return MakeError(page.code(),
                       "cannot check the new URL for the objects of volume {:?}: {}; retry once its shard answers, or "
                       "if the bucket is lost, pass --take-over and run `rowan fsck`",
                       volume.name, page.status());
    }
    const auto found = std::ranges::find_if(*page, [&](const ObjectUsage& usage) {
      return usage.forward && usage.forward->object.placement.group() == group;
    });
    if (found != page->end()) objects.insert(found->forward->object);
  }
  return std::vector(objects.begin(), objects.end());
}

// Refuses settings with which the stores cannot put and delete, and a URL of another bucket.
Status CheckNewAccess(AdminClient& admin, PlacementGroupId group, const S3Class& present, const S3Class& changed,
                      bool takes_over) {
  const bool is_url_changed = changed.access.url != present.access.url;
  const Result<uint64_t> token = ProbeBucket(admin, {changed});
  // A take-over replaces a missing marker, but only at the present URL.
  if (is_url_changed || !takes_over || token.code() != ErrorCode::kNotFound) ROWAN_RETURN_IF_ERROR(token);
  const bool compares_buckets = is_url_changed && ProbeBucket(admin, {present}).ok();
  ProbeS3AccessRequest probe{group, changed.access, compares_buckets};
  if (is_url_changed && !compares_buckets && !takes_over) {
    ROWAN_ASSIGN_OR_RETURN(probe.required_objects, SampleBucketObjects(admin, group));
    // Without the proof of ownership the stores put objects, but no new token.
    ROWAN_ASSIGN_OR_RETURN(const bool has_proof,
                           admin.runtime().Run(CallS3Proxy(admin, HasOwnershipProofRequest{group}, kProbeTimeout)));
    // The put of the newest token may have failed.
    const auto latest_tokens = std::span(present.owner_tokens).last(std::min<size_t>(present.owner_tokens.size(), 2));
    if (!has_proof || std::ranges::count(latest_tokens, *token) == 0) {
      return MakeError(
          ErrorCode::kConflict,
          "{} may be an older copy of the bucket; if the bucket is lost, pass --take-over and run `rowan fsck`",
          changed.access.url);
    }
  }
  if (!compares_buckets && !takes_over) {
    // A restored copy that only reads needs no other permission. The marker may be newer than `present`.
    ROWAN_ASSIGN_OR_RETURN(const auto current, FetchS3Class(admin, present.name));
    if (std::ranges::count(current.second.owner_tokens, *token) == 0) return {};
  }
  const Result<bool> is_same_bucket = admin.runtime().Run(CallS3Proxy(admin, probe, kProbeTimeout));
  // Reads must not have to wait for new credentials until the bucket has space.
  if (is_same_bucket.code() == ErrorCode::kNoSpace && !compares_buckets) return {};
  if (is_same_bucket.code() == ErrorCode::kConflict) {
    return MakeError(
        ErrorCode::kConflict,
        "{} is an incomplete copy of the bucket: {}; if the bucket is lost, pass --take-over and run `rowan fsck`",
        changed.access.url, is_same_bucket.status());
  }
  if (!is_same_bucket.ok()) {
    return MakeError(is_same_bucket.code(), "the stores cannot put and delete in {}: {}", changed.access.url,
                     is_same_bucket.status());
  }
  if (!compares_buckets || *is_same_bucket) return {};
  return MakeError(ErrorCode::kConflict,
                   "{} does not show what the stores write to {}, so it is another bucket; to move the data there, add "
                   "it as another class and set --cold-class",
                   present.access.url, changed.access.url);
}

// Without the secrets.
Json DescribeBucket(const S3Class& storage_class) {
  return {{"name", storage_class.name},
          {"kind", "s3"},
          {"url", storage_class.access.url},
          {"region", storage_class.access.region},
          {"directory", GetS3Directory(storage_class)}};
}

Status RunAdd(const GlobalOptions& options, const AccessArguments& arguments) {
  ROWAN_RETURN_IF_ERROR(ValidateName("storage class", arguments.name));
  if (arguments.url.empty() || arguments.credentials_path.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "give --s3 and --credentials; a class of stores begins with `rowan node add store NAME --set "
                     "store.class={}`",
                     arguments.name);
  }
  S3Class storage_class{arguments.name, {.region = kDefaultRegion}};
  ROWAN_RETURN_IF_ERROR(arguments.UpdateAccess(storage_class.access));
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_RETURN_IF_ERROR(CheckFeatureVersion(admin->topology().feature_version, kFeatureVersion5, "a storage class"));
  // The catalog checks this again, but by then the probe has left its marker in the bucket.
  ROWAN_RETURN_IF_ERROR(CheckNewClassName(admin->topology(), arguments.name));
  storage_class.directory_id = admin->runtime().GetRandom();
  storage_class.encryption_key = CreateEncryptionKey();
  storage_class.owner_tokens = {admin->runtime().GetRandom() | 1};
  ROWAN_RETURN_IF_ERROR(ProbeBucket(*admin, {storage_class, /*is_new=*/true}));
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(AddS3ClassRequest{admin->CreateRequestId(), storage_class}));
  PrintResult(options, DescribeBucket(storage_class),
              fmt::format("Added class {0}. Move a volume there with `rowan volume set NAME --cold-class {0}`.",
                          arguments.name));
  return {};
}

Status RunSet(const GlobalOptions& options, const SetArguments& arguments) {
  if (arguments.access.IsEmpty() && !arguments.takes_over) {
    return MakeError(ErrorCode::kInvalidArgument, "give --credentials, --s3, --region, --ca or --take-over");
  }
  const std::string& name = arguments.access.name;
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(auto entry, FetchS3Class(*admin, name));
  S3Class& storage_class = entry.second;
  const S3Class present = storage_class;
  ROWAN_RETURN_IF_ERROR(arguments.access.UpdateAccess(storage_class.access));
  ROWAN_RETURN_IF_ERROR(CheckNewAccess(*admin, entry.first, present, storage_class, arguments.takes_over));
  if (arguments.takes_over) {
    ROWAN_RETURN_IF_ERROR(ProbeBucket(*admin, {storage_class, /*is_new=*/false, /*takes_ownership=*/true}));
  }
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(SetS3AccessRequest{admin->CreateRequestId(), name, storage_class.access}));
  PrintResult(options, DescribeBucket(storage_class), fmt::format("Changed class {}.", name));
  return {};
}

Status CheckIsEmpty(AdminClient& admin, PlacementGroupId group, const std::string& name) {
  ROWAN_ASSIGN_OR_RETURN(const S3SweepReport report,
                         admin.runtime().Run(CallS3Proxy(admin, SweepS3ClassRequest{group}, kSweepTimeout)));
  if (report.remaining_object_count == 0) return {};
  return MakeError(ErrorCode::kNotEmpty,
                   "class {} still has {} objects ({}); recall or purge their volumes, and run `rowan gc`", name,
                   report.remaining_object_count, FormatSize(report.remaining_bytes));
}

Status RunRemove(const GlobalOptions& options, const RemoveArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const auto entry, FetchS3Class(*admin, arguments.name));
  ROWAN_RETURN_IF_ERROR(CheckIsEmpty(*admin, entry.first, arguments.name));
  ROWAN_RETURN_IF_ERROR(admin->CallCatalog(RemoveS3ClassRequest{admin->CreateRequestId(), arguments.name}));
  // A put may have ended between the first listing and the removal.
  if (const Status status = CheckIsEmpty(*admin, entry.first, arguments.name); !status.ok()) {
    return MakeError(status.code, "the class has been removed, but keep its bucket and credentials for now: {}",
                     status);
  }
  PrintResult(options, DescribeBucket(entry.second),
              fmt::format("Removed class {}. You can revoke its credentials, and delete {}owner from the bucket.",
                          arguments.name, GetS3Directory(entry.second)));
  return {};
}

Status RunList(const GlobalOptions& options, const NoArguments& /*arguments*/) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const S3Classes buckets, FetchS3Classes(*admin));
  Json classes = Json::array();
  Table table{{"CLASS", "KIND", "LOCATION"}};
  for (const std::string& name : ListStoreClasses(admin->topology())) {
    const auto store_count = std::ranges::count_if(admin->topology().nodes, [&](const auto& entry) {
      return IsStoreOfClass(entry.second, name) && entry.second.state != NodeState::kRemoved;
    });
    classes.push_back({{"name", GetClassDisplayName(name)}, {"kind", "stores"}, {"store_count", store_count}});
    table.push_back({std::string(GetClassDisplayName(name)), "stores", fmt::format("{} stores", store_count)});
  }
  for (const auto& [group, storage_class] : buckets) {
    if (storage_class.is_removed) continue;
    classes.push_back(DescribeBucket(storage_class));
    table.push_back({storage_class.name, "s3", storage_class.access.url});
  }
  PrintResult(options, classes, FormatTable(table));
  return {};
}

}  // namespace

void AddStorageClassCommands(Command& root) {
  Command& group = root.AddGroup("storage-class", "Manage the classes that cold data moves to");
  group.AddCommand("add", "Add an S3 bucket as a class", RunAdd);
  group.AddCommand("set", "Replace the credentials or the address of a bucket", RunSet);
  group.AddCommand("remove", "Remove a bucket that has no data", RunRemove);
  group.AddCommand("list", "List the classes", RunList);
}

}  // namespace rowan
