#include "site/block_prover.h"

namespace rowan {
namespace {

// Each adds 32 bytes to the proofs of the others.
constexpr size_t kMaxBlocksPerSignature = 16;
constexpr size_t kMaxCheckedFileCount = 16 * 1024;

}  // namespace

BlockProver::BlockProver(Runtime& runtime, const ProofSigner& signer, MapSource& maps, FileReader& file_reader)
    : signer_(signer),
      maps_(maps),
      file_reader_(file_reader),
      checked_files_(kMaxCheckedFileCount),
      proof_count_(runtime.metrics().GetValue("site_block_proofs_total")),
      signature_count_(runtime.metrics().GetValue("site_block_signatures_total")),
      signatures_(runtime, {.max_batch_cost = kMaxBlocksPerSignature}, std::bind_front(&BlockProver::SignBatch, this)) {
}

Task<Result<ProvenPages>> BlockProver::ReadPages(ReadProvenPagesRequest request) {
  const SharedBlockId& block = request.block;
  ROWAN_CO_RETURN_IF_ERROR(block.CheckPages(request.pages));
  if (request.key_id != ComputeKeyId(signer_.public_key())) {
    co_return MakeError(ErrorCode::kUnavailable, "key_id {} is not that of this site's key", request.key_id);
  }
  const View view{block.volume, request.snapshot};
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckContent(view, block));

  const PageMask read_pages = request.needs_proof ? block.GetAllPages() : request.pages;
  const uint64_t start_offset = std::countr_zero(read_pages) * kSharedPageBytes;
  const uint64_t end_offset = std::min(std::bit_width(read_pages) * kSharedPageBytes, block.GetLength());
  const ByteRange range{block.GetOffset() + start_offset, end_offset - start_offset};
  ROWAN_CO_ASSIGN_OR_RETURN(const ReadResponse read,
                            co_await file_reader_.Read(maps_, {.view = view, .inode = block.inode, .range = range}));
  if (read.data.size() != range.length) {
    co_return MakeError(ErrorCode::kCorrupt, "read {} of the {} bytes at offset {} of inode {}", read.data.size(),
                        range.length, range.offset, block.inode);
  }

  ProvenPages response;
  for (PageMask remaining = request.pages; remaining != 0;) {
    const int first_page = std::countr_zero(remaining);
    const ByteRange run{first_page * kSharedPageBytes, std::countr_one(remaining >> first_page) * kSharedPageBytes};
    response.data.Append(read.data.Slice(run.offset - start_offset, std::min(run.length, end_offset - run.offset)));
    remaining &= ~GetPageMask(run);
  }
  if (request.needs_proof) {
    std::string page_digests = ComputePageDigests(read.data);
    ROWAN_CO_ASSIGN_OR_RETURN(response.proof, co_await signatures_.Submit(ComputeBlockDigest(block, page_digests)));
    response.proof.page_digests = std::move(page_digests);
  }
  co_return response;
}

Task<Status> BlockProver::CheckContent(View view, SharedBlockId block) {
  block.index = 0;
  if (checked_files_.Find({view.snapshot, block}) != nullptr) co_return {};
  ROWAN_CO_ASSIGN_OR_RETURN(const VersionedAnswer response,
                            co_await maps_.RunQuery({.view = view, .query = GetAttributesQuery{block.inode}}));
  ROWAN_CO_RETURN_IF_ERROR(response.answer);
  const auto* file = std::get_if<Attributes>(&*response.answer);
  if (file != nullptr && file->content_version == block.content_version && file->change_time == block.change_time &&
      file->size == block.file_size) {
    checked_files_.Insert({view.snapshot, block}, {});
    co_return {};
  }
  co_return MakeError(ErrorCode::kStale, "inode {} of snapshot {} is not the content of version {} with {} bytes",
                      block.inode, view.snapshot, block.content_version, block.file_size);
}

Task<Result<std::vector<Result<BlockProof>>>> BlockProver::SignBatch(std::vector<std::string> block_digests,
                                                                     Duration /*timeout*/) {
  BlockProof proof;
  for (const std::string& digest : block_digests) proof.block_digests += digest;
  proof.signature = signer_.SignDigests(proof.block_digests);
  proof_count_ += block_digests.size();
  ++signature_count_;
  co_return std::vector<Result<BlockProof>>(block_digests.size(), proof);
}

}  // namespace rowan
