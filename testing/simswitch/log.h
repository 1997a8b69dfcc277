/* The switch's log: one JSON line for each start and for each transaction. The switch stops if it
 * cannot write a line, so it never confirms a change that is not in the log. */
#ifndef LOG_H
#define LOG_H

#include "table.h"

/* Opens the file for appending and logs a start. */
void log_open(const char *path);

/* Appends the text of a rule's key, which is all of a "del" entry and the start of an "add". */
void log_format_key(struct buffer *, const struct rule *, const struct match *);

/* These three make one line. Deletions come first. */
void log_deleted(const struct rule *);
void log_added(const struct rule *, const uint8_t *text, size_t length);
void log_write(void);

#endif
