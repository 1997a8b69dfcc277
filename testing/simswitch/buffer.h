/* Growable byte buffers, big-endian numbers, and stopping on a fatal error. */
#ifndef BUFFER_H
#define BUFFER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

/* All zeros is an empty buffer. */
struct buffer {
    uint8_t *data;
    size_t size;
    size_t capacity;
};

/* For a buffer that holds an array. */
#define COUNT(buffer, type) ((buffer).size / sizeof(type))
#define ITEM(buffer, type, i) ((type *) (buffer).data + (i))

/* Prints the message and exits with status 1. */
_Noreturn void fatal(const char *format, ...);

/* Like realloc(), but never returns null. */
void *reallocate(void *memory, size_t size);

void buffer_grow(struct buffer *, size_t room);
void buffer_free(struct buffer *);

/* Drops bytes from the front. A large buffer that becomes empty gives its memory back. */
void buffer_consume(struct buffer *, size_t count);

/* Adds so many bytes, and returns them to be filled in. */
static inline uint8_t *buffer_extend(struct buffer *buffer, size_t count)
{
    if (buffer->capacity - buffer->size <= count) {
        buffer_grow(buffer, count);
    }
    buffer->size += count;
    return buffer->data + buffer->size - count;
}

static inline void put_bytes(struct buffer *buffer, const void *bytes, size_t count)
{
    if (count) {
        memcpy(buffer_extend(buffer, count), bytes, count);
    }
}

static inline void put_zeros(struct buffer *buffer, size_t count)
{
    memset(buffer_extend(buffer, count), 0, count);
}

static inline void put_string(struct buffer *buffer, const char *text)
{
    put_bytes(buffer, text, strlen(text));
}

static inline void set_number(uint8_t *at, size_t bytes, uint64_t value)
{
    for (; bytes > 0; value >>= 8) {
        at[--bytes] = (uint8_t) value;
    }
}

static inline void put_number(struct buffer *buffer, size_t bytes, uint64_t value)
{
    set_number(buffer_extend(buffer, bytes), bytes, value);
}

static inline uint64_t get_number(const uint8_t *at, size_t bytes)
{
    uint64_t value = 0;
    while (bytes-- > 0) {
        value = value << 8 | *at++;
    }
    return value;
}

static inline unsigned get16(const uint8_t *at)
{
    return (unsigned) at[0] << 8 | at[1];
}

static inline uint32_t get32(const uint8_t *at)
{
    return (uint32_t) get16(at) << 16 | get16(at + 2);
}

static inline uint64_t get64(const uint8_t *at)
{
    return (uint64_t) get32(at) << 32 | get32(at + 4);
}

static inline size_t padded(size_t length)
{
    return (length + 7) / 8 * 8;
}

void put_decimal(struct buffer *, uint64_t value);

#endif
