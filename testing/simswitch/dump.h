/* Answers multipart requests: the rules, and what ovs-ofctl needs to know of ports and tables. */
#ifndef DUMP_H
#define DUMP_H

#include "buffer.h"
#include "openflow.h"

/* The rest of a long answer, whose rules are all shared. All zeros is none. */
struct dump {
    struct buffer ahead; /* To be sent before the connection's other output. */
    struct buffer rules;
    size_t done;
    uint8_t request[MULTIPART_BYTES];
};

/* The rules are chosen at once, so the answer shows the table at one moment. */
enum error dump_answer(const uint8_t *request, struct buffer *out, struct dump *);

/* Makes the next part, once the last has been sent. */
void dump_continue(struct dump *);
void dump_free(struct dump *);

#endif
