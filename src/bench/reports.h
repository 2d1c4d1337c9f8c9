// The results of the benchmarks, as JSON and as text.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "bench/durability_check.h"
#include "bench/history_recorder.h"
#include "bench/peak_load.h"
#include "bench/render_wave.h"

namespace rowan {

nlohmann::ordered_json ConvertToJson(const RenderReport& report);
std::string FormatReport(const RenderReport& report);
nlohmann::ordered_json ConvertToJson(const PeakLoadReport& report);
std::string FormatReport(const PeakLoadReport& report);
nlohmann::ordered_json ConvertToJson(const DurabilityReport& report);
std::string FormatReport(const DurabilityReport& report);
nlohmann::ordered_json ConvertToJson(const RecorderReport& report);
std::string FormatReport(const RecorderReport& report);

}  // namespace rowan
