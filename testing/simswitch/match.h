/* A rule's conditions, decoded. */
#ifndef MATCH_H
#define MATCH_H

#include "field.h"

/* Terms are in field order, with each extended register split into its two registers, so two
 * matches that mean the same are written as the same bytes. */
struct match {
    size_t count;
    struct term terms[FIELD_COUNT];
};

/* Reads an ofp_match out of so many bytes. It takes up match_bytes() of them. */
enum error match_read(const uint8_t *at, size_t available, struct match *);
void match_write(struct buffer *, const struct match *);

static inline size_t match_bytes(const uint8_t *at)
{
    return padded(get16(at + 2));
}

/* Puts a comma before each condition. */
void match_format(struct buffer *, const struct match *);

/* The term on this field, or one with an empty mask. */
struct term match_term(const struct match *, enum field_index);

bool match_satisfies(const struct match *, enum prerequisite);

/* Whether some packet meets both. */
bool match_overlaps(const struct match *, const struct match *);

/* Whether every packet that meets the narrow one meets the wide one. */
bool match_covers(const struct match *wide, const struct match *narrow);

#endif
