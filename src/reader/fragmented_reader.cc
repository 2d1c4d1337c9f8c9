#include "reader/fragmented_reader.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMaxRoundCount = 4;

}  // namespace

Task<Result<ReadResponse>> FragmentedReader::Read(MapSource& source, ReadRequest request) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const ByteRange range = request.range;
  std::vector<Page> pages;
  // Even an empty read needs one page, for its version.
  for (uint64_t offset = range.offset / kMapPageBytes * kMapPageBytes;
       pages.empty() || offset < range.offset + range.length; offset += kMapPageBytes) {
    const Page* cached = pages_.Find({request.view, request.inode, offset});
    pages.push_back(cached != nullptr ? *cached : Page{offset});
  }

  for (size_t round = 0; round < kMaxRoundCount; ++round) {
    // One page at a time, so that the queries below have small answers and can share a batch.
    for (Page& page : pages) {
      ROWAN_CO_RETURN_IF_ERROR(co_await UpdatePage(request, page, co_await QueryPage(source, request, page)));
    }
    std::vector<Task<Result<VersionedAnswer>>> queries;
    for (const Page& page : pages) queries.push_back(QueryPage(source, request, page));
    std::vector<Result<VersionedAnswer>> responses = co_await RunAll(std::move(queries));
    const auto has_first_version = [&](const Result<VersionedAnswer>& response) {
      return response.ok() && response->version == responses.front()->version;
    };
    if (!std::ranges::all_of(responses, has_first_version)) continue;

    ROWAN_CO_ASSIGN_OR_RETURN(const ExtentMap* const first_map, GetExtentMap(responses.front(), true));
    const SessionId write_lease_holder = first_map->write_lease_holder;
    BufferList data;
    for (size_t index = 0; index < pages.size(); ++index) {
      ROWAN_CO_RETURN_IF_ERROR(co_await UpdatePage(request, pages[index], std::move(responses[index])));
      data.Append(pages[index].data);
    }
    const Page& first = pages.front();
    const uint64_t length = std::min(range.length, first.file_size - std::min(first.file_size, range.offset));
    co_return ReadResponse{first.version, data.Slice(range.offset - first.offset, length), std::nullopt,
                           write_lease_holder};
  }
  co_return MakeError(ErrorCode::kUnavailable, "inode {} kept changing while its extents at offset {} were listed",
                      request.inode, range.offset);
}

Task<Result<VersionedAnswer>> FragmentedReader::QueryPage(MapSource& source, const ReadRequest& request,
                                                          const Page& page) {
  return source.RunQuery(
      {request.view, request.floor, GetExtentsQuery{request.inode, {page.offset, kMapPageBytes}, page.version}});
}

Task<Status> FragmentedReader::UpdatePage(const ReadRequest& request, Page& page, Result<VersionedAnswer> response) {
  ROWAN_CO_ASSIGN_OR_RETURN(const ExtentMap* const map, GetExtentMap(response, static_cast<bool>(page.version)));
  if (!map->is_unchanged) {
    ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data,
                              co_await ReadFileRange(payload_, *map, {page.offset, kMapPageBytes}));
    page.data = Buffer::AllocateZeroed(kMapPageBytes);
    data.CopyTo(page.data.mutable_span());
  }
  page.version = response->version;
  page.file_size = map->file_size;
  pages_.Insert({request.view, request.inode, page.offset}, page);
  co_return Status();
}

}  // namespace rowan
