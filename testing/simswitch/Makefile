# The simulated switch, in C11 and POSIX, and the delay line of "tern chaos delay". No dependencies.
CFLAGS ?= -O2
# Static, a switch touches fewer pages each time it wakes. With no static libc, set LDFLAGS to "".
LDFLAGS ?= -static
WARNINGS = -std=c11 -D_POSIX_C_SOURCE=200809L -Wall -Wextra -Wpedantic
TARGET ?= target/tern-switch

all: $(TARGET) $(dir $(TARGET))tern-delay

# Linked under another name and then renamed, so that running switches are not disturbed.
$(TARGET): $(wildcard *.c *.h) Makefile
	mkdir -p $(@D)
	$(CC) $(WARNINGS) $(CFLAGS) $(LDFLAGS) -o $@.$$$$ $(wildcard *.c) && mv $@.$$$$ $@

$(dir $(TARGET))tern-delay: delay/main.c Makefile
	mkdir -p $(@D)
	$(CC) $(WARNINGS) $(CFLAGS) $(LDFLAGS) -o $@.$$$$ $< && mv $@.$$$$ $@

.PHONY: all clean
clean:
	rm -rf target
