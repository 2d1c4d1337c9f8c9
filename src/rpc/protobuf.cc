#include "rpc/protobuf.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace rowan {
namespace {

constexpr uint32_t kBodyTag = 15;

void WriteField(const MessageSchema& schema, uint32_t tag, Decoder& input, protozero::pbf_writer& output) {
  if (schema.kind == MessageSchema::kVarint) {
    return output.add_uint64(tag, input.ReadVarint());
  }
  if (schema.kind == MessageSchema::kBytes) {
    const std::string_view bytes = input.ReadBytes(input.ReadVarint());
    return output.add_bytes(tag, bytes.data(), bytes.size());
  }
  std::string message;
  protozero::pbf_writer writer(message);
  const uint64_t number = schema.kind == MessageSchema::kPair ? 2 : input.ReadVarint();
  if (schema.kind == MessageSchema::kResult && number != 0) {
    writer.add_uint64(2, number);
    WriteField({MessageSchema::kBytes}, 3, input, writer);
  } else if (schema.kind == MessageSchema::kResult || schema.kind == MessageSchema::kVariant) {
    WriteField(schema.parts[number], number + 1, input, writer);
  } else {
    for (size_t index = 0; index < number; ++index) {
      if (schema.kind == MessageSchema::kStruct && index >= schema.base_field_count) {
        input.BeginAddedField();
      }
      const size_t part = schema.kind == MessageSchema::kList ? 0 : index;
      WriteField(schema.parts[part], part + 1, input, writer);
    }
  }
  output.add_message(tag, message);
}

// Returns false, or throws protozero::exception, for malformed input.
bool ReadField(const MessageSchema& schema, protozero::pbf_reader input, Encoder& output) {
  const bool is_varint = schema.kind == MessageSchema::kVarint;
  if (!input.has_wire_type(is_varint ? protozero::pbf_wire_type::varint : protozero::pbf_wire_type::length_delimited)) {
    return false;
  }
  if (is_varint) {
    output.WriteVarint(input.get_uint64());
    return true;
  }
  const protozero::data_view content = input.get_view();
  if (schema.kind == MessageSchema::kBytes) {
    Codec<std::string>::Encode(output, {content.data(), content.size()});
    return true;
  }
  std::vector<protozero::pbf_reader> fields;
  const size_t max_tag = schema.kind == MessageSchema::kResult ? 3 : schema.parts.size();
  for (protozero::pbf_reader reader(content); reader.next(); reader.skip()) {
    if (reader.tag() <= max_tag) {
      fields.push_back(reader);
    }
  }
  if (schema.kind == MessageSchema::kResult && fields.size() == 2) {
    return ReadField({}, fields[0], output) && ReadField({MessageSchema::kBytes}, fields[1], output);
  }
  const bool is_union = schema.kind == MessageSchema::kResult || schema.kind == MessageSchema::kVariant;
  if (is_union && (fields.size() != 1 || fields[0].tag() > schema.parts.size())) {
    return false;
  }
  if (schema.kind != MessageSchema::kPair) {
    output.WriteVarint(is_union ? fields[0].tag() - 1 : fields.size());
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    const size_t part = fields[index].tag() - 1;
    if (!is_union && schema.kind != MessageSchema::kList && part != index) {
      return false;
    }
    const bool is_added = schema.kind == MessageSchema::kStruct && index >= schema.base_field_count;
    Encoder nested;
    if (!ReadField(schema.parts[part], fields[index], is_added ? nested : output)) {
      return false;
    }
    if (is_added) {
      output.WriteNested(nested);
    }
  }
  return true;
}

}  // namespace

bool IsProtobufRequest(const Buffer& request) {
  return request.view().starts_with(static_cast<char>(kBodyTag << 3 | 2));
}

Buffer ConvertToProtobuf(const MessageSchema& schema, const BufferList& positional) {
  const Buffer input = positional.Flatten();
  Decoder decoder(input.view());
  std::string output;
  protozero::pbf_writer writer(output);
  WriteField(schema, kBodyTag, decoder, writer);
  return Buffer::Copy(output);
}

Result<Buffer> ConvertFromProtobuf(const MessageSchema& schema, const Buffer& protobuf) {
  try {
    Encoder output;
    protozero::pbf_reader reader(protobuf.data(), protobuf.size());
    if (reader.next(kBodyTag) && ReadField(schema, reader, output)) {
      return output.TakeBuffers().Flatten();
    }
  } catch (const protozero::exception& error) {
    return MakeError(ErrorCode::kCorrupt, "malformed Protobuf message: {}", error.what());
  }
  return MakeMalformedEncodingError(protobuf.size());
}

}  // namespace rowan
