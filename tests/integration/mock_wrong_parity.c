// Preloaded into a mount, it makes ISA-L compute one wrong bit in each block of parity.
#define _GNU_SOURCE
#include <dlfcn.h>

void ec_encode_data(int length, int input_count, int output_count, unsigned char* tables, unsigned char** inputs,
                    unsigned char** outputs) {
  __typeof__(ec_encode_data)* encode_data = dlsym(RTLD_NEXT, "ec_encode_data");
  encode_data(length, input_count, output_count, tables, inputs, outputs);
  if (output_count == 2) outputs[0][0] ^= 1;
}
