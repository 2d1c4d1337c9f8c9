#include "s3/s3_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <regex>

namespace rowan {
namespace {

constexpr size_t kMaxUrlLength = 512;

std::string* FindCredentialField(S3Credentials& credentials, absl::string_view name) {
  absl::ConsumePrefix(&name, "export ");
  absl::ConsumePrefix(&name, "aws_");
  if (name == "access_key_id" || name == "access_key") return &credentials.access_key_id;
  if (name == "secret_access_key" || name == "secret_key") return &credentials.secret_access_key;
  return name == "session_token" ? &credentials.session_token : nullptr;
}

absl::string_view StripQuotes(absl::string_view value) {
  const bool is_quoted = value.size() >= 2 && value.front() == value.back() && absl::StrContains("\"'", value.front());
  return is_quoted ? value.substr(1, value.size() - 2) : value;
}

}  // namespace

Result<S3Url> ParseS3Url(std::string_view url) {
  if (url.find_first_of("@?") != std::string_view::npos) {
    return MakeError(ErrorCode::kInvalidArgument, "the S3 URL must have no user, password or query; use --credentials");
  }
  if (url.size() > kMaxUrlLength) {
    return MakeError(ErrorCode::kInvalidArgument, "the S3 URL has {} bytes; the limit is {}", url.size(),
                     kMaxUrlLength);
  }
  const std::regex syntax(R"((https?://([\w.-]+|\[[0-9a-fA-F:]+\])(:\d{1,5})?/\w[\w.-]*)((/\w[\w.-]*)*)/?)");
  std::match_results<std::string_view::const_iterator> match;
  if (!std::regex_match(url.begin(), url.end(), match, syntax)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the S3 URL {:?} must have the form https://HOST[:PORT]/BUCKET[/PREFIX], with only letters, "
                     "digits and . _ - in its names",
                     url);
  }
  S3Url parsed{match[1], match[4].length() == 0 ? "" : match[4].str().substr(1) + "/"};
  const std::string host = match[2];
  parsed.is_sent_in_clear =
      url.starts_with("http:") && !std::regex_match(host, std::regex(R"(localhost|127(\.\d{1,3}){3}|\[::1\])"));
  if (std::smatch region;
      std::regex_match(host, region, std::regex(R"(s3\.(?:dualstack\.)?([a-z0-9-]+)\.amazonaws\.com(\.cn)?)"))) {
    parsed.region = region[1];
  }
  return parsed;
}

Status ValidateS3Region(std::string_view region) {
  constexpr size_t kMaxRegionLength = 64;  // That of libcurl.
  const auto is_allowed = [](char character) { return absl::ascii_isalnum(character) || character == '-'; };
  if (!region.empty() && region.size() <= kMaxRegionLength && std::ranges::all_of(region, is_allowed)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the region {:?} must have 1 to {} letters, digits and hyphens", region,
                   kMaxRegionLength);
}

Result<S3Credentials> ParseS3Credentials(std::string_view text) {
  S3Credentials credentials;
  size_t line_number = 0;
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix({text.data(), text.size()}, "\xef\xbb\xbf"), '\n')) {
    ++line_number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || absl::StrContains("#;[", line.front())) continue;
    const size_t separator = line.find('=');
    if (separator == absl::string_view::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "line {} does not have the form KEY = VALUE", line_number);
    }
    const std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(line.substr(0, separator)));
    std::string* const field = FindCredentialField(credentials, name);
    if (field == nullptr) continue;
    if (!field->empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "line {} repeats {}; the file must have one profile", line_number,
                       name);
    }
    *field = std::string(StripQuotes(absl::StripAsciiWhitespace(line.substr(separator + 1))));
    // The values go into HTTP headers.
    if (!std::ranges::all_of(*field, absl::ascii_isgraph)) {
      return MakeError(ErrorCode::kInvalidArgument, "line {}: {} must be printable ASCII without spaces", line_number,
                       name);
    }
  }
  if (credentials.access_key_id.empty()) return MakeError(ErrorCode::kInvalidArgument, "aws_access_key_id is missing");
  if (credentials.secret_access_key.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "aws_secret_access_key is missing");
  }
  return credentials;
}

}  // namespace rowan
