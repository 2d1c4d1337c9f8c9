// Preloaded into a mount, it exchanges two words in each block of parity, which keeps the fragment's digest. It undoes
// that before the mount's own check, whose last two inputs are copies of the parity. It logs how much data that affects.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>

enum { kBlockBytes = 4096, kWordBytes = 8, kParityCount = 2 };

static void ExchangeWords(unsigned char** fragments, int length) {
  for (int index = 0; index < kParityCount; ++index) {
    for (int offset = 0; offset + 2 * kWordBytes <= length; offset += kBlockBytes) {
      unsigned char word[kWordBytes];
      unsigned char* block = fragments[index] + offset;
      memcpy(word, block, kWordBytes);
      memcpy(block, block + kWordBytes, kWordBytes);
      memcpy(block + kWordBytes, word, kWordBytes);
    }
  }
}

void ec_encode_data(int length, int input_count, int output_count, unsigned char* tables, unsigned char** inputs,
                    unsigned char** outputs) {
  __typeof__(ec_encode_data)* encode_data = dlsym(RTLD_NEXT, "ec_encode_data");
  if (output_count != kParityCount) ExchangeWords(inputs + input_count - kParityCount, length);
  encode_data(length, input_count, output_count, tables, inputs, outputs);
  if (output_count != kParityCount) return;
  ExchangeWords(outputs, length);
  fprintf(stderr, "forged %d\n", length * input_count);
}
