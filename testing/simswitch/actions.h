/* Checks a rule's instructions and spells them. The switch never runs them. */
#ifndef ACTIONS_H
#define ACTIONS_H

#include "match.h"

/* Appends what follows "actions=". After an error, some text may have been appended. */
enum error actions_format(struct buffer *, const uint8_t *instructions, size_t length,
                          unsigned table, const struct match *);

#endif
