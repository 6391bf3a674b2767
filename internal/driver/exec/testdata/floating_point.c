// Counts in an integer and in a floating-point register while stop signals interrupt the threads, and prints whether the counts ever differed.
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static void *count_twice(void *unused) {
	double sum = 0;
	for (long count = 1;; count++) {
		sum += 1;
#ifdef __x86_64__
		// The engine cannot rewrite this call, so it switches threads in its signal handler.
		long number = SYS_sched_yield;
		__asm__ volatile("nop; syscall" : "+a"(number), "+x"(sum) : : "rcx", "r11");
#endif
		if (sum != count) {
			printf("sum=%.0f, expected %ld\n", sum, count);
			exit(0);
		}
	}
}

int main(void) {
	pid_t child = fork();
	if (child < 0) return 1;
	if (child == 0) {
		pthread_t thread;
		for (int i = 0; i < 4; i++) pthread_create(&thread, NULL, count_twice, NULL);
		sleep(3);
		puts("equal");
		exit(0);
	}
	while (waitpid(child, NULL, WNOHANG) == 0) {
		kill(child, SIGSTOP);
		usleep(20);
		kill(child, SIGCONT);
		usleep(100);
	}
}
