#include "buffer.h"

#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>

/* Thousands of switches share a machine, so none keeps the room that its largest bundle took. */
#define KEPT_CAPACITY (32 * 1024)

void fatal(const char *format, ...)
{
    va_list arguments;
    va_start(arguments, format);
    fputs("tern-switch: ", stderr);
    vfprintf(stderr, format, arguments);
    fputc('\n', stderr);
    va_end(arguments);
    exit(1);
}

void *reallocate(void *memory, size_t size)
{
    memory = realloc(memory, size);
    if (!memory) {
        fatal("out of memory");
    }
    return memory;
}

void buffer_grow(struct buffer *buffer, size_t room)
{
    size_t capacity = buffer->capacity ? buffer->capacity : 1024;
    while (capacity - buffer->size <= room) {
        capacity *= 2;
    }
    if (capacity != buffer->capacity) {
        buffer->data = reallocate(buffer->data, capacity);
        buffer->capacity = capacity;
    }
}

void buffer_free(struct buffer *buffer)
{
    free(buffer->data);
    *buffer = (struct buffer) {0};
}

void buffer_consume(struct buffer *buffer, size_t count)
{
    buffer->size -= count;
    if (buffer->size > 0) {
        memmove(buffer->data, buffer->data + count, buffer->size);
    } else if (buffer->capacity > KEPT_CAPACITY) {
        buffer_free(buffer);
    }
}

void put_decimal(struct buffer *buffer, uint64_t value)
{
    size_t digits = 1;
    for (uint64_t rest = value / 10; rest; rest /= 10) {
        digits++;
    }
    for (uint8_t *at = buffer_extend(buffer, digits); digits > 0; value /= 10) {
        at[--digits] = (uint8_t) ('0' + value % 10);
    }
}
