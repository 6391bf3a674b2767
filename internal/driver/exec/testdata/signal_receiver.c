// Counts the alarms that reach another thread than the main one, and the blocked writes that they end.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static _Atomic int alarm_count, misdirected_count, short_count;

static void count_alarm(int number) {
  misdirected_count += gettid() != getpid();
  alarm_count++;
}

static void *write_block(void *unused) {
  static char block[2 << 20];
  int descriptors[2];
  if (pipe(descriptors) == 0) write(descriptors[1], block, sizeof block);
  short_count++;
  return NULL;
}

int main(void) {
  signal(SIGALRM, count_alarm);
  pthread_t thread;
  for (int index = 0; index < 8; index++) pthread_create(&thread, NULL, write_block, NULL);
  dprintf(1, "waiting\n");
  for (int index = 0; access("go", F_OK) != 0; index++) {
    ualarm(20000, 0);
    while (alarm_count == index) usleep(1000);
  }
  printf("%d misdirected, %d short\n", misdirected_count, short_count);
}
