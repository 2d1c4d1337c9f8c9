// Describes administrative requests for the log, which records each with the caller's name and its result.
#pragma once

#include <string>

#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/clone.h"
#include "rpc/schema/maintenance.h"
#include "rpc/schema/release_admin.h"
#include "rpc/schema/s3.h"
#include "rpc/schema/site_channels.h"
#include "rpc/schema/storage_class.h"

namespace rowan {

std::string DescribeRequest(const AddNodesRequest& request);
std::string DescribeRequest(const DrainNodeRequest& request);
std::string DescribeRequest(const RemoveNodeRequest& request);
std::string DescribeRequest(const SetMaintenanceRequest& request);
std::string DescribeRequest(const SetSiteChannelsRequest& request);
std::string DescribeRequest(const CreateVolumeRequest& request);
std::string DescribeRequest(const CloneVolumeRequest& request);
std::string DescribeRequest(const DeleteVolumeRequest& request);
std::string DescribeRequest(const SetRedundancyRequest& request);
std::string DescribeRequest(const SetColdPolicyRequest& request);
std::string DescribeRequest(const MoveVolumeRequest& request);
std::string DescribeRequest(const RestoreVolumeRequest& request);
std::string DescribeRequest(const AddS3ClassRequest& request);
std::string DescribeRequest(const SetS3AccessRequest& request);
std::string DescribeRequest(const RemoveS3ClassRequest& request);
std::string DescribeRequest(const SetGrantRequest& request);
std::string DescribeRequest(const RemoveGrantRequest& request);
std::string DescribeRequest(const RevokeCertificateRequest& request);
std::string DescribeRequest(const SetRateLimitRequest& request);
std::string DescribeRequest(const PublishReleaseRequest& request);
std::string DescribeRequest(const RollBackReleaseRequest& request);
std::string DescribeRequest(const SetReleaseHoldRequest& request);
std::string DescribeRequest(const SetRetentionRequest& request);
std::string DescribeRequest(const DeleteChannelRequest& request);
std::string DescribeRequest(const ActivateCandidateRequest& request);
std::string DescribeRequest(const CancelPublishRequest& request);

}  // namespace rowan
